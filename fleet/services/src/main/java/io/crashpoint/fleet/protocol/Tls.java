package io.crashpoint.fleet.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.UnknownHostException;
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
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Builds TLS contexts from PEM files. */
public final class Tls {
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
      byte[] encodedKey =
          Base64.getMimeDecoder()
              .decode(Files.readString(keyFile).replaceAll("-----[A-Z ]+-----", ""));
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
