package io.crashpoint.server.realfiles;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.Callable;

/** Creates proxies that override some methods of an interface. */
final class Delegates {
  private Delegates() {}

  /** Maps a call's arguments and its result. */
  interface Interceptor {
    Object interceptCall(String methodName, Object[] arguments, Callable<Object> delegateCall)
        throws Exception;
  }

  /** {@code interceptor} may replace elements of the arguments before it calls the delegate. */
  static <T> T createProxy(Class<T> type, T delegate, Interceptor interceptor) {
    java.lang.reflect.InvocationHandler handler =
        (proxy, method, arguments) -> {
          try {
            return interceptor.interceptCall(
                method.getName(), arguments, () -> method.invoke(delegate, arguments));
          } catch (InvocationTargetException exception) {
            throw exception.getCause();
          }
        };
    return type.cast(
        Proxy.newProxyInstance(Delegates.class.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
