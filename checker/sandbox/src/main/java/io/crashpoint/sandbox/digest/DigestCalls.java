package io.crashpoint.sandbox.digest;

import io.crashpoint.sandbox.runtime.Replaces;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import org.jspecify.annotations.Nullable;

/** Gives a target a {@link CachingMd5}. The processor has instructions for the SHA algorithms. */
public final class DigestCalls {
  static final String JDK_PROVIDER_NAME = "SUN";

  private static final String TYPE = "MessageDigest";
  private static final Provider PROVIDER = new CachingProvider();

  /** Has the name of the JDK's provider, which {@link MessageDigest#toString} shows. */
  @SuppressWarnings("serial")
  private static final class CachingProvider extends Provider {
    CachingProvider() {
      super(JDK_PROVIDER_NAME, "1", "MD5");
      putService(
          new Service(this, TYPE, CachingMd5.ALGORITHM, CachingMd5.class.getName(), null, null) {
            @Override
            public Object newInstance(Object parameter) {
              return new CachingMd5();
            }
          });
    }

    /** Code that pins one provider asks this one for the JDK's other algorithms. */
    @Override
    public @Nullable Service getService(String type, String algorithm) {
      Service service = super.getService(type, algorithm);
      return service != null
          ? service
          : Security.getProvider(JDK_PROVIDER_NAME).getService(type, algorithm);
    }
  }

  private DigestCalls() {}

  @Replaces(MessageDigest.class)
  public static MessageDigest getInstance(String algorithm) throws NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance(algorithm);
    return algorithm.equalsIgnoreCase(CachingMd5.ALGORITHM)
            && digest.getProvider().getName().equals(JDK_PROVIDER_NAME)
        ? MessageDigest.getInstance(algorithm, PROVIDER)
        : digest;
  }
}
