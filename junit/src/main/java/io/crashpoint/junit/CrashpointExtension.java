package io.crashpoint.junit;

import java.util.Optional;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.platform.commons.support.AnnotationSupport;

/** Resolves {@link Crashpoint} parameters. JUnit closes the value after the annotated class. */
final class CrashpointExtension implements ParameterResolver {
  private static final ExtensionContext.Namespace NAMESPACE =
      ExtensionContext.Namespace.create(CrashpointExtension.class);

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == Crashpoint.class;
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    Optional<CrashpointTarget> annotation =
        AnnotationSupport.findAnnotation(context.getElement(), CrashpointTarget.class);
    if (annotation.isEmpty()) {
      return resolveParameter(parameter, context.getParent().orElseThrow());
    }
    return context
        .getStore(NAMESPACE)
        .getOrComputeIfAbsent(
            annotation.get(),
            key -> new Crashpoint(key, context.getRequiredTestClass()),
            Crashpoint.class);
  }
}
