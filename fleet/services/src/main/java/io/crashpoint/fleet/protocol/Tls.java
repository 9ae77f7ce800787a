package io.crashpoint.fleet.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Builds TLS contexts from PEM files. */
public final class Tls {
  private static final Pattern KEY_BLOCK =
      Pattern.compile("-----BEGIN ([A-Z ]*PRIVATE KEY)-----(.*?)-----END \\1-----", Pattern.DOTALL);

  private Tls() {}

  /**
   * Returns whether {@code host} is loopback, the only place where a token may travel without TLS.
   */
  public static boolean isLoopback(String host) {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException exception) {
      return false;
    }
  }

  /**
   * Returns a context that presents {@code certificateFile} with the PKCS #8 key in {@code
   * keyFile}.
   */
  public static SSLContext createServerContext(Path certificateFile, Path keyFile) {
    return createContext(createKeyManagers(certificateFile, keyFile), null);
  }

  /** Like {@link #createServerContext}, and trusts only a peer with that same certificate. */
  public static SSLContext createPeerContext(Path certificateFile, Path keyFile) {
    return createContext(
        createKeyManagers(certificateFile, keyFile), createTrustManagers(certificateFile));
  }

  /** Returns a context that trusts only the certificates in {@code certificateFile}. */
  static SSLContext createClientContext(Path certificateFile) {
    return createContext(null, createTrustManagers(certificateFile));
  }

  private static SSLContext createContext(
      KeyManager @Nullable [] keyManagers, TrustManager @Nullable [] trustManagers) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers, trustManagers, null);
      return context;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("every JDK provides TLS", exception);
    }
  }

  private static KeyManager[] createKeyManagers(Path certificateFile, Path keyFile) {
    try {
      Certificate[] chain = readCertificates(certificateFile);
      byte[] encodedKey = readPrivateKey(keyFile);
      PrivateKey key =
          KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
      KeyStore store = createKeyStore();
      store.setKeyEntry("coordinator", key, new char[0], chain);
      KeyManagerFactory factory =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(store, new char[0]);
      return factory.getKeyManagers();
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalArgumentException(
          "cannot use the PEM certificate "
              + certificateFile
              + " with the PKCS #8 key "
              + keyFile
              + ": "
              + exception,
          exception);
    }
  }

  /** RFC 7468 permits other text and other blocks around the key. */
  private static byte[] readPrivateKey(Path keyFile) throws IOException {
    Matcher block = KEY_BLOCK.matcher(Files.readString(keyFile, StandardCharsets.ISO_8859_1));
    if (!block.find()) {
      throw new IOException("the file has no block from BEGIN PRIVATE KEY to END PRIVATE KEY");
    }
    if (!block.group(1).equals("PRIVATE KEY")) {
      throw new IOException(
          "its label is "
              + block.group(1)
              + ", expected PRIVATE KEY; convert it with `openssl pkcs8 -topk8 -nocrypt`");
    }
    try {
      return Base64.getMimeDecoder().decode(block.group(2));
    } catch (IllegalArgumentException exception) {
      throw new IOException("the key is not Base64", exception);
    }
  }

  private static TrustManager[] createTrustManagers(Path certificateFile) {
    try {
      KeyStore store = createKeyStore();
      for (Certificate certificate : readCertificates(certificateFile)) {
        store.setCertificateEntry("trusted-" + store.size(), certificate);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return factory.getTrustManagers();
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalArgumentException(
          "cannot read the PEM certificate " + certificateFile + ": " + exception, exception);
    }
  }

  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }

  private static Certificate[] readCertificates(Path file)
      throws GeneralSecurityException, IOException {
    try (InputStream input = Files.newInputStream(file)) {
      Certificate[] certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(input)
              .toArray(Certificate[]::new);
      if (certificates.length == 0) {
        throw new IOException("the file holds no certificate");
      }
      return certificates;
    }
  }
}
