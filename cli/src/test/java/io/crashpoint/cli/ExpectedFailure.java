package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Marks the assertion of an open bug as expected to fail. */
final class ExpectedFailure {
  private ExpectedFailure() {}

  /**
   * Passes only if {@code assertion}, which states the correct behaviour, fails with a message that
   * contains {@code expectedMessage}. The test's set-up belongs outside {@code assertion}.
   */
  static void expectFailure(String bugName, String expectedMessage, ThrowingCallable assertion) {
    assertThatThrownBy(
            assertion, "expected the failure of the open bug journal/bugs/%s.md", bugName)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(expectedMessage);
  }
}
