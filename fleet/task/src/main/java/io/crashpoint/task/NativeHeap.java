package io.crashpoint.task;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;

/** The C library's heap of this process, which holds the direct buffers. */
public final class NativeHeap {
  private NativeHeap() {}

  /**
   * Returns freed memory to the kernel. glibc otherwise keeps each arena at its peak, which has
   * been gigabytes with Ratis. Does nothing on a JVM without that diagnostic command.
   */
  public static void trimHeap() {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "systemTrimNativeHeap",
              null,
              null);
    } catch (JMException exception) {
      System.getLogger(NativeHeap.class.getName())
          .log(System.Logger.Level.DEBUG, "cannot trim the native heap", exception);
    }
  }
}
