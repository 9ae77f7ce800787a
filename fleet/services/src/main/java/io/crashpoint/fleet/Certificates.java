package io.crashpoint.fleet;

import io.crashpoint.launcher.AtomicFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;

/** Generates self-signed certificates with the JDK's keytool, since the JDK has no API for that. */
final class Certificates {
  /** Protects only a temporary file in a private directory. */
  private static final String PASSWORD = "temporary";

  private static final String ALIAS = "crashpoint";
  private static final String SUBJECT = "O=Crashpoint";

  private Certificates() {}

  /** Writes a PEM certificate for {@code hosts}, and its PKCS #8 key. */
  static void createCertificate(Path certificateFile, Path keyFile, List<String> hosts)
      throws IOException, InterruptedException {
    Path storeFile = Path.of(keyFile + ".p12");
    Files.deleteIfExists(storeFile);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    // The earlier start lets a machine whose clock is behind accept the certificate.
    command.addAll(List.of("-startdate", "-7d", "-validity", "7300", "-dname", SUBJECT));
    command.addAll(List.of("-alias", ALIAS, "-storetype", "PKCS12", "-storepass", PASSWORD));
    command.addAll(List.of("-keystore", storeFile.toAbsolutePath().toString(), "-ext"));
    command.add(
        hosts.stream()
            .distinct()
            .map(host -> (host.matches("[0-9.]+") ? "IP:" : "DNS:") + host)
            .collect(Collectors.joining(",", "SAN=", "")));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    try {
      if (process.waitFor() != 0) {
        throw new IOException("cannot create a certificate for " + hosts + ": " + output.strip());
      }
      KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
      writePem(keyFile, "PRIVATE KEY", store.getKey(ALIAS, PASSWORD.toCharArray()).getEncoded());
      writePem(certificateFile, "CERTIFICATE", store.getCertificate(ALIAS).getEncoded());
    } catch (GeneralSecurityException exception) {
      throw new IOException("cannot read " + storeFile, exception);
    } finally {
      Files.deleteIfExists(storeFile);
    }
  }

  /**
   * Returns those of {@code hosts} that the only, self-signed certificate in the file lacks. For
   * any other file it returns none, since each coordinator may then have its own certificate.
   */
  static List<String> listMissingHosts(Path certificateFile, List<String> hosts)
      throws IOException {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(input);
      if (certificates.size() != 1
          || !(certificates.iterator().next() instanceof X509Certificate certificate)
          || !certificate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal())
          || certificate.getSubjectAlternativeNames() == null) {
        return List.of();
      }
      List<String> names =
          certificate.getSubjectAlternativeNames().stream().map(name -> "" + name.get(1)).toList();
      return hosts.stream()
          .distinct()
          .filter(host -> names.stream().noneMatch(name -> matchesHost(name, host)))
          .toList();
    } catch (GeneralSecurityException exception) {
      throw new IOException("cannot read the PEM certificate " + certificateFile, exception);
    }
  }

  private static boolean matchesHost(String name, String host) {
    return name.equalsIgnoreCase(host)
        || name.equalsIgnoreCase(host.replaceFirst("^[^.]+\\.", "*."));
  }

  private static void writePem(Path file, String label, byte[] content) throws IOException {
    AtomicFiles.replaceFile(
        file,
        "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
            .formatted(
                label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content)));
  }
}
