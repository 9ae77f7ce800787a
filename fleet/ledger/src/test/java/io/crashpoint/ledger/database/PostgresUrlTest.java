package io.crashpoint.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.Driver;

final class PostgresUrlTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgresql://user:s3cret@127.0.0.1/db",
        "jdbc:postgresql://user:s3cret@127.0.0.1/db",
        "jdbc:postgresql://user:s3cret?@127.0.0.1/db",
        "jdbc:postgresql://127.0.0.1?password=s3cret",
        "jdbc:postgresql://127.0.0.1/db/?password=s3cret",
        "jdbc:postgresql://127.0.0.1:port/db?password=s3cret",
        "jdbc:postgresql://127.0.0.1:99999/db?password=s3cret",
        "jdbc:postgresql://127.0.0.1/db&password=s3cret",
        "jdbc:postgresql://127.0.0.1/db;password=s3cret",
        "jdbc:postgresql://127.0.0.1/db?user=a?password=s3cret",
        "jdbc:postgresql://127.0.0.1/db?user=a;Password=s3cret",
        "jdbc:postgresql://127.0.0.1/db?sslmode=require\npassword=s3cret",
        "jdbc:postgresql://127.0.0.1/db?password=s3cret%"
      })
  void refusesMalformedUrlWithoutQuotingIt(String url) {
    assertThatThrownBy(() -> Database.openUrl(url))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("database URL")
        .hasMessageNotContaining("s3cret")
        .hasNoCause();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:postgresql://127.0.0.1/db",
        "jdbc:postgresql://127.0.0.1:1,[::1]:2,localhost/db?user=a&password=s3cret@/?%25&sslrootcert=%2Fa+b",
        "jdbc:postgresql://localhost/?sslpassword=s3cret"
      })
  void keepsMeaningOfValidUrl(String text) {
    PostgresUrl url = new PostgresUrl(text);
    assertThat(Driver.parseURL(url.formatUrl(url.getHosts()), null))
        .isEqualTo(Driver.parseURL(text, null));
    assertThat(url.toString()).doesNotContain("s3cret");
  }
}
