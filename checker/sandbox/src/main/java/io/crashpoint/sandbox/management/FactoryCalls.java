package io.crashpoint.sandbox.management;

import io.crashpoint.sandbox.runtime.Replaces;
import java.io.IOException;
import java.net.ContentHandler;
import java.net.ContentHandlerFactory;
import java.net.DatagramSocket;
import java.net.DatagramSocketImplFactory;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketImplFactory;
import java.net.URLConnection;
import java.rmi.server.RMISocketFactory;
import java.util.Hashtable;
import javax.naming.NamingException;
import javax.naming.NoInitialContextException;
import javax.naming.spi.InitialContextFactory;
import javax.naming.spi.InitialContextFactoryBuilder;
import javax.naming.spi.NamingManager;
import javax.naming.spi.ObjectFactory;
import javax.naming.spi.ObjectFactoryBuilder;
import org.jspecify.annotations.Nullable;

/** Replaces the setters of the factories that a JVM accepts only once. */
public final class FactoryCalls {
  private static final JvmRegistration<ContentHandlerFactory> CONTENT_HANDLERS =
      new JvmRegistration<>(
          ContentHandlerFactory.class,
          () -> URLConnection.setContentHandlerFactory(FactoryCalls::createContentHandler));
  private static final JvmRegistration<InitialContextFactoryBuilder> CONTEXT_BUILDERS =
      new JvmRegistration<>(
          InitialContextFactoryBuilder.class,
          () -> NamingManager.setInitialContextFactoryBuilder(FactoryCalls::createContextFactory));
  private static final JvmRegistration<ObjectFactoryBuilder> OBJECT_BUILDERS =
      new JvmRegistration<>(
          ObjectFactoryBuilder.class,
          () -> NamingManager.setObjectFactoryBuilder(FactoryCalls::createObjectFactory));

  /** The JDK keeps one handler for each type. This one calls that of the calling target. */
  private static final class DispatchingHandler extends ContentHandler {
    private final String mimeType;

    DispatchingHandler(String mimeType) {
      this.mimeType = mimeType;
    }

    @Override
    public Object getContent(URLConnection connection) throws IOException {
      ContentHandler handler = findContentHandler(mimeType);
      return handler == null ? connection.getInputStream() : handler.getContent(connection);
    }
  }

  private FactoryCalls() {}

  @Replaces(URLConnection.class)
  public static void setContentHandlerFactory(@Nullable ContentHandlerFactory factory) {
    if (factory != null) {
      CONTENT_HANDLERS.registerValue(factory);
    }
  }

  private static @Nullable ContentHandler createContentHandler(String mimeType) {
    return findContentHandler(mimeType) == null ? null : new DispatchingHandler(mimeType);
  }

  private static @Nullable ContentHandler findContentHandler(String mimeType) {
    ContentHandlerFactory factory = CONTENT_HANDLERS.findValue();
    return factory == null ? null : factory.createContentHandler(mimeType);
  }

  @Replaces(NamingManager.class)
  public static void setInitialContextFactoryBuilder(InitialContextFactoryBuilder builder) {
    CONTEXT_BUILDERS.registerValue(builder);
  }

  @Replaces(NamingManager.class)
  public static boolean hasInitialContextFactoryBuilder() {
    return CONTEXT_BUILDERS.findValue() != null;
  }

  private static InitialContextFactory createContextFactory(Hashtable<?, ?> environment)
      throws NamingException {
    InitialContextFactoryBuilder builder = CONTEXT_BUILDERS.findValue();
    if (builder == null) {
      throw new NoInitialContextException("the caller has set no InitialContextFactoryBuilder");
    }
    return builder.createInitialContextFactory(environment);
  }

  @Replaces(NamingManager.class)
  public static void setObjectFactoryBuilder(ObjectFactoryBuilder builder) {
    OBJECT_BUILDERS.registerValue(builder);
  }

  private static ObjectFactory createObjectFactory(Object reference, Hashtable<?, ?> environment)
      throws NamingException {
    ObjectFactoryBuilder builder = OBJECT_BUILDERS.findValue();
    if (builder == null) {
      throw new NamingException("the caller has set no ObjectFactoryBuilder");
    }
    return builder.createObjectFactory(reference, environment);
  }

  /** Like the socket factories below, it is ignored: every real socket is the checker's own. */
  @Replaces(Socket.class)
  public static void setSocketImplFactory(SocketImplFactory factory) {}

  @Replaces(ServerSocket.class)
  public static void setSocketFactory(SocketImplFactory factory) {}

  @Replaces(DatagramSocket.class)
  public static void setDatagramSocketImplFactory(DatagramSocketImplFactory factory) {}

  @Replaces(RMISocketFactory.class)
  public static void setSocketFactory(RMISocketFactory factory) {}
}
