package io.crashpoint.sandbox.files;

import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Replaces;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParser;
import javax.xml.stream.XMLInputFactory;
import javax.xml.transform.TransformerConfigurationException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.sax.SAXSource;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import javax.xml.validation.Validator;
import javax.xml.xpath.XPath;
import org.jspecify.annotations.Nullable;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.XMLReader;

/**
 * Keeps the JDK's XML classes from opening a system id, which they would resolve on the real disk
 * or network. A parser from a jar is rewritten, and needs none of this.
 */
public final class XmlCalls {
  private static final Pattern PARSER_RESULT =
      Pattern.compile(
          ".*\\)L(javax/xml/\\w+/(DocumentBuilderFactory|SAXParser|XMLInputFactory|TransformerFactory|SchemaFactory|Validator)"
              + "|org/xml/sax/XMLReader);");
  private static final Pattern SOURCE_PARAMETER =
      Pattern.compile("\\(.*L(org/xml/sax/InputSource|javax/xml/transform/Source);.*\\).*");
  private static final Pattern READING_METHODS =
      Pattern.compile("parse|transform|validate|evaluate\\w*|new\\w+|createXML\\w+Reader");

  /**
   * The JDK treats a resource in a local jar as a file, and documents include such resources. The
   * repetition tells this value from one that the target has set.
   */
  private static final String INCLUDED_PROTOCOLS = "file,file";

  private XmlCalls() {}

  private static boolean isXmlApi(String owner) {
    return owner.startsWith("javax/xml/") || owner.startsWith("org/xml/sax/");
  }

  /** Returns whether a method of {@code owner} needs {@link #restrictAccess} for its result. */
  public static boolean createsParser(String owner, String descriptor) {
    return isXmlApi(owner)
        && !owner.matches(".*/(SAXParser|SAXSource|XMLFilter\\w*)")
        && PARSER_RESULT.matcher(descriptor).matches();
  }

  /** Returns whether a call needs {@link #checkSources} for its arguments. */
  public static boolean readsSource(String owner, String name, String descriptor) {
    return isXmlApi(owner)
        && READING_METHODS.matcher(name).matches()
        && (SOURCE_PARAMETER.matcher(descriptor).matches()
            || (name.equals("parse") && descriptor.startsWith("(Ljava/lang/String;")));
  }

  /** Makes {@code parser} refuse references to hosts that no resolver of the target supplies. */
  public static void restrictAccess(@Nullable Object parser) throws SAXException {
    if (parser == null || !isJdkObject(parser)) {
      return;
    }
    XmlReferenceHandler.installHandlers();
    if (parser instanceof DocumentBuilderFactory factory) {
      factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_DTD, INCLUDED_PROTOCOLS);
      factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_SCHEMA, INCLUDED_PROTOCOLS);
    } else if (parser instanceof SAXParser saxParser) {
      restrictAccess(saxParser.getXMLReader());
    } else if (parser instanceof XMLReader reader
        && !"".equals(reader.getProperty(XMLConstants.ACCESS_EXTERNAL_DTD))) {
      reader.setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, INCLUDED_PROTOCOLS);
      reader.setProperty(XMLConstants.ACCESS_EXTERNAL_SCHEMA, INCLUDED_PROTOCOLS);
    } else if (parser instanceof XMLInputFactory factory) {
      factory.setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, INCLUDED_PROTOCOLS);
    } else if (parser instanceof TransformerFactory factory) {
      factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_DTD, INCLUDED_PROTOCOLS);
      factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_STYLESHEET, INCLUDED_PROTOCOLS);
    } else if (parser instanceof SchemaFactory factory) {
      factory.setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, INCLUDED_PROTOCOLS);
      factory.setProperty(XMLConstants.ACCESS_EXTERNAL_SCHEMA, INCLUDED_PROTOCOLS);
    } else if (parser instanceof Validator validator
        && !"".equals(validator.getProperty(XMLConstants.ACCESS_EXTERNAL_DTD))) {
      validator.setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, INCLUDED_PROTOCOLS);
      validator.setProperty(XMLConstants.ACCESS_EXTERNAL_SCHEMA, INCLUDED_PROTOCOLS);
    }
  }

  /** Secure processing refuses files too, but yields to what {@link #restrictAccess} has set. */
  @Replaces(DocumentBuilderFactory.class)
  public static void setFeature(DocumentBuilderFactory factory, String name, boolean value)
      throws ParserConfigurationException {
    factory.setFeature(name, value);
    if (value && name.equals(XMLConstants.FEATURE_SECURE_PROCESSING) && isJdkObject(factory)) {
      refuseFiles(
          factory::getAttribute, factory::setAttribute, XMLConstants.ACCESS_EXTERNAL_SCHEMA);
    }
  }

  @Replaces(TransformerFactory.class)
  public static void setFeature(TransformerFactory factory, String name, boolean value)
      throws TransformerConfigurationException {
    factory.setFeature(name, value);
    if (value && name.equals(XMLConstants.FEATURE_SECURE_PROCESSING) && isJdkObject(factory)) {
      refuseFiles(
          factory::getAttribute, factory::setAttribute, XMLConstants.ACCESS_EXTERNAL_STYLESHEET);
    }
  }

  /** As in the JDK, an attribute that the target has set precedes secure processing. */
  private static void refuseFiles(
      Function<String, Object> getter, BiConsumer<String, Object> setter, String includeAttribute) {
    for (String attribute : List.of(XMLConstants.ACCESS_EXTERNAL_DTD, includeAttribute)) {
      if (INCLUDED_PROTOCOLS.equals(getter.apply(attribute))) {
        setter.accept(attribute, "");
      }
    }
  }

  private static boolean isJdkObject(Object object) {
    return object.getClass().getModule() == XMLReader.class.getModule();
  }

  /** Runs before a call that reads a document. The last of {@code arguments} is the receiver. */
  public static void checkSources(@Nullable Object[] arguments, String action) {
    Object receiver = arguments[arguments.length - 1];
    if (receiver == null || !isJdkObject(receiver)) {
      return;
    }
    XmlReferenceHandler.installHandlers();
    // An XPath takes its expression before the source.
    boolean startsWithId = arguments[0] instanceof String && !(receiver instanceof XPath);
    for (Object argument :
        startsWithId ? new Object[] {new InputSource((String) arguments[0])} : arguments) {
      String systemId = findOpenedId(argument);
      if (systemId != null && !systemId.startsWith("jar:file:")) {
        throw Escapes.blockEscape(action);
      }
    }
  }

  /** Returns the system id that a parser would open for {@code source}, or null. */
  private static @Nullable String findOpenedId(@Nullable Object source) {
    if (source instanceof InputSource input) {
      return input.getByteStream() == null && input.getCharacterStream() == null
          ? input.getSystemId()
          : null;
    } else if (source instanceof StreamSource stream) {
      return stream.getInputStream() == null && stream.getReader() == null
          ? stream.getSystemId()
          : null;
    }
    return source instanceof SAXSource sax ? findOpenedId(sax.getInputSource()) : null;
  }
}
