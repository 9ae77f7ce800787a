package io.crashpoint.sandbox.rewriting;

import io.crashpoint.sandbox.digest.DigestCalls;
import io.crashpoint.sandbox.files.FileCalls;
import io.crashpoint.sandbox.files.PathCalls;
import io.crashpoint.sandbox.files.PermissionCalls;
import io.crashpoint.sandbox.files.SimulatedFileDescriptor;
import io.crashpoint.sandbox.files.SimulatedFileInputStream;
import io.crashpoint.sandbox.files.SimulatedFileOutputStream;
import io.crashpoint.sandbox.files.SimulatedFileReader;
import io.crashpoint.sandbox.files.SimulatedFileWriter;
import io.crashpoint.sandbox.files.SimulatedRandomAccessFile;
import io.crashpoint.sandbox.files.SimulatedStreamWriter;
import io.crashpoint.sandbox.files.StreamCalls;
import io.crashpoint.sandbox.files.UrlCalls;
import io.crashpoint.sandbox.files.XmlCalls;
import io.crashpoint.sandbox.management.EnvironmentCalls;
import io.crashpoint.sandbox.management.FactoryCalls;
import io.crashpoint.sandbox.management.ManagementCalls;
import io.crashpoint.sandbox.names.InterfaceCalls;
import io.crashpoint.sandbox.names.NameCalls;
import io.crashpoint.sandbox.names.SimulatedUrlHandler;
import io.crashpoint.sandbox.ordering.CollectionClasses;
import io.crashpoint.sandbox.ordering.HashCodes;
import io.crashpoint.sandbox.ordering.SeededCollections;
import io.crashpoint.sandbox.ordering.SeededIdentityMap;
import io.crashpoint.sandbox.ordering.SerialFilters;
import io.crashpoint.sandbox.random.SimulatedRandom;
import io.crashpoint.sandbox.random.SimulatedSecureRandom;
import io.crashpoint.sandbox.runtime.ConsoleStream;
import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.LocaleCalls;
import io.crashpoint.sandbox.runtime.ProcessCalls;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.SystemProperties;
import io.crashpoint.sandbox.time.ClockCalls;
import io.crashpoint.sandbox.time.DateCalls;
import io.crashpoint.sandbox.time.SimulatedCalendar;
import io.crashpoint.sandbox.time.SimulatedDateFormat;
import io.crashpoint.sandbox.time.SimulatedLogRecord;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.FileReader;
import java.io.FileWriter;
import java.io.OutputStreamWriter;
import java.io.RandomAccessFile;
import java.lang.reflect.Method;
import java.net.URLStreamHandler;
import java.security.SecureRandom;
import java.text.SimpleDateFormat;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.logging.LogRecord;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** The tables that say what becomes of each intercepted JDK class and method. */
final class Replacements {
  /** Classes that are instantiated, and extended, as a subclass of theirs. */
  static final Map<String, String> SUBCLASSES =
      toInternalNames(
          Map.of(
              GregorianCalendar.class,
              SimulatedCalendar.class,
              LogRecord.class,
              SimulatedLogRecord.class,
              SimpleDateFormat.class,
              SimulatedDateFormat.class,
              OutputStreamWriter.class,
              SimulatedStreamWriter.class,
              URLStreamHandler.class,
              SimulatedUrlHandler.class,
              Random.class,
              SimulatedRandom.class,
              SecureRandom.class,
              SimulatedSecureRandom.class));

  /** Classes that cannot be subclassed usefully, and are renamed wherever they occur. */
  static final Map<String, String> RENAMED_CLASSES =
      toInternalNames(
          Map.of(
              FileInputStream.class, SimulatedFileInputStream.class,
              FileOutputStream.class, SimulatedFileOutputStream.class,
              FileReader.class, SimulatedFileReader.class,
              FileWriter.class, SimulatedFileWriter.class,
              FileDescriptor.class, SimulatedFileDescriptor.class,
              RandomAccessFile.class, SimulatedRandomAccessFile.class,
              ThreadLocalRandom.class, SimulatedRandom.class,
              IdentityHashMap.class, SeededIdentityMap.class));

  /** Matches {@code owner.name(descriptor)} of the calls that run or wait for another thread. */
  private static final Pattern THREAD_CALLS =
      compileAlternatives(
          "java/lang/Thread\\.(start(VirtualThread)?|sleep|join|ofVirtual|ofPlatform)\\(",
          "java/lang/Object\\.wait\\(",
          "java/util/stream/Gatherers\\.mapConcurrent",
          "java/lang/ref/Cleaner\\.create",
          "java/util/Timer\\.<init>",
          "java/util/concurrent/(Executors\\.new|ForkJoinPool\\.commonPool|TimeUnit\\.sleep)",
          "java/util/concurrent/(\\w*ThreadPoolExecutor|ForkJoinPool)\\.<init>",
          "java/util/concurrent/locks/(LockSupport\\.park|Condition\\.await)",
          "java/util/concurrent/Complet\\w+\\.(\\w+Async(?!.*Executor;)|\\w+Timeout|delayedExec)",
          "java/util/concurrent/(ForkJoinTask|Recursive\\w+|CountedCompleter)\\.(fork|invokeAll)",
          "java/util/concurrent/SubmissionPublisher\\.<init>\\(\\)",
          "java/util/[\\w/]+\\.parallel(Stream|Prefix)?\\(");

  /**
   * Matches the calls into the parts of the JDK that are known to stay inside the simulation,
   * unless they are among the {@link #EXTERNAL_CALLS}. A call into any other part is an escape.
   */
  private static final Pattern KNOWN_CALLS =
      compileAlternatives(
          "java/(beans|io|lang|math|net|nio|security|sql|text|time|util)/",
          "javax/(annotation|crypto|lang|management|naming|net|security|sql|transaction|xml)/",
          "org/(w3c|xml)/|com/sun/(management|nio/file|org/apache|security/auth)/|jdk/(dynalink|internal|net|nio)/",
          "sun/(?!net/www/|rmi/)|jdk/(incubator|management|security)/",
          "javax/(script|swing/(event|tree))/|java/rmi/MarshalledObject\\.",
          "com/sun/net/httpserver/(?!spi/)",
          "java/rmi/server/RMISocketFactory\\.(get|set|<init>)",
          "jdk/jfr/(?!Recording|consumer/|FlightRecorder\\.getFlightRecorder)",
          "org/ietf/jgss/Oid\\.",
          "java/awt/(geom/\\w+|Color|Dimension|Point|Rectangle)[.$]",
          "[\\w/]+(Exception|Error)\\.");

  private static final Set<String> JDK_PACKAGES =
      ModuleLayer.boot().modules().stream()
          .filter(module -> module.getName().matches("(java|jdk)\\..*"))
          .flatMap(module -> module.getPackages().stream())
          .collect(Collectors.toSet());

  /** Matches the calls that reach a real clock, random source, file, socket or process. */
  private static final Pattern EXTERNAL_CALLS =
      compileAlternatives(
          "java/util/random/RandomGenerator(\\$\\w+)?\\.(of|getDefault)",
          "java/util/random/RandomGeneratorFactory\\.(create\\(\\)|getDefault)",
          "(javax/crypto/Key|java/security/KeyPair)Generator\\.gen",
          "java/security/AlgorithmParameterGenerator\\.gen",
          "java/util/spi/ToolProvider\\.run",
          "java/lang/ProcessHandle\\.(of|allProcesses)",
          "java/security/SecureRandom\\.get(Instance|Seed)",
          "java/io/File\\.listRoots",
          "java/nio/file/(FileSystems\\.getFileSystem|Paths\\.get|Path\\.of)",
          "java/util/(zip/Zip|jar/Jar)File\\.<init>",
          "java/net/((Server|Datagram)?Socket\\.<init>|InetAddress\\.isReachable)",
          "java/net/SocketPermission\\.(implies|equals)",
          "javax/naming/(directory/InitialDir|ldap/InitialLdap)Context\\.<init>",
          "javax/management/remote/JMXConnector(Server)?Factory\\.",
          "com/sun/net/httpserver/(\\w+Server\\.create|SimpleFileServer\\.)",
          "javax/net/ssl/SSLEngine\\.(wrap|unwrap|beginHandshake)",
          "java/util/logging/SocketHandler\\.<init>",
          "java/nio/channels/(\\w*SocketChannel|DatagramChannel|Selector)\\.open",
          "java/nio/channels/(Pipe|spi/(Selector|AsynchronousChannel)Provider)\\.(open|inheritedChannel)",
          "java/net/(MulticastSocket\\.<init>|http/HttpClient\\.new)|javax/net/.*\\.create\\w*Socket",
          "java/lang/(ProcessBuilder\\.(start|environment)|Runtime\\.exec)");

  private static final Pattern TCP_CLASSES =
      Pattern.compile(
          "java/net/(Server)?Socket|java/nio/channels/((Server)?SocketChannel|Selector|spi/SelectorProvider)");

  /** Maps {@code owner.name(descriptor)} of a replacement to that replacement. */
  private static final Map<String, Method> METHODS =
      indexMethods(
          ClockCalls.class,
          CollectionClasses.class,
          ConsoleStream.class,
          DateCalls.class,
          DigestCalls.class,
          EnvironmentCalls.class,
          FactoryCalls.class,
          FileCalls.class,
          HashCodes.class,
          LocaleCalls.class,
          ManagementCalls.class,
          NameCalls.class,
          InterfaceCalls.class,
          SeededCollections.class,
          PathCalls.class,
          PermissionCalls.class,
          ProcessCalls.class,
          SimulatedRandom.class,
          StreamCalls.class,
          SerialFilters.class,
          SystemProperties.class,
          UrlCalls.class,
          XmlCalls.class);

  private Replacements() {}

  /** Returns the replacement with {@code staticDescriptor}, or null. */
  static @Nullable Method findReplacement(String owner, String name, String staticDescriptor) {
    return METHODS.get(owner + '.' + name + staticDescriptor);
  }

  static List<Method> listReplacements(String owner) {
    return METHODS.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(owner + '.'))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns whether a call that has no replacement leaves the simulation. */
  static boolean isEscape(String owner, String name, String descriptor, boolean allowsThreads) {
    String call = owner + '.' + name + descriptor;
    return EXTERNAL_CALLS.matcher(call).lookingAt()
        || (!KNOWN_CALLS.matcher(call).lookingAt() && isJdkClass(owner))
        || (!allowsThreads && THREAD_CALLS.matcher(call).lookingAt());
  }

  private static boolean isJdkClass(String owner) {
    return JDK_PACKAGES.contains(
        owner.substring(0, Math.max(0, owner.lastIndexOf('/'))).replace('/', '.'));
  }

  /** Says how to resolve the escape of a call for which {@link #isEscape} holds. */
  static String getAdvice(String owner, String name, String descriptor) {
    if (name.startsWith("parallel") || name.equals("mapConcurrent")) {
      return "; use a sequential stream";
    } else if (owner.startsWith("javax/net/ssl/")) {
      return "; TLS is not simulated, so configure plaintext";
    } else if ((owner + name).matches("java/n.*(Datagram|Multicast).*")) {
      return "; UDP is not simulated, so configure a TCP transport";
    } else if (TCP_CLASSES.matcher(owner).matches()
        && !descriptor.contains("ProtocolFamily")
        && !name.matches("openPipe|inheritedChannel")) {
      return "; set threads=simulated and sockets=simulated in the adapter's interception.properties,"
          + " or give the library a transport of the adapter's";
    }
    return THREAD_CALLS.matcher(owner + '.' + name + descriptor).lookingAt()
        ? Escapes.THREAD_ADVICE
        : "; configure the library not to make this call, or, if its result cannot affect a run,"
            + " list the calling class in unmodifiedClasses";
  }

  static Pattern compileAlternatives(String... alternatives) {
    return Pattern.compile(String.join("|", alternatives));
  }

  private static Map<String, String> toInternalNames(Map<Class<?>, Class<?>> classes) {
    return classes.entrySet().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                entry -> Type.getInternalName(entry.getKey()),
                entry -> Type.getInternalName(entry.getValue())));
  }

  static Map<String, Method> indexMethods(Class<?>... runtimeClasses) {
    Map<String, Method> methods = new HashMap<>();
    for (Class<?> runtimeClass : runtimeClasses) {
      for (Method method : runtimeClass.getDeclaredMethods()) {
        Replaces replaces = method.getAnnotation(Replaces.class);
        for (Class<?> owner : replaces == null ? new Class<?>[0] : replaces.value()) {
          methods.put(
              Type.getInternalName(owner)
                  + '.'
                  + method.getName()
                  + Type.getMethodDescriptor(method),
              method);
        }
      }
    }
    return methods;
  }
}
