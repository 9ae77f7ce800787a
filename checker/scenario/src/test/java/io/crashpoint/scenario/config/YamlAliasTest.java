package io.crashpoint.scenario.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class YamlAliasTest {
  @Test
  void acceptsAnAliasInEachOfManyProfiles() {
    String text =
        "profiles:\n- &base {name: base, weight: 2}\n"
            + IntStream.range(0, 200)
                .mapToObj(index -> "- {<<: *base, name: team" + index + "}\n")
                .collect(Collectors.joining());

    assertThat(ConfigReader.parse("test", text).profiles())
        .hasSize(201)
        .allMatch(profile -> profile.weight() == 2);
  }

  @Test
  void flattensStepsAtEveryDepth() {
    String text = "steps: [&inner [elect, settle], &outer [*inner, elect], *outer]";

    assertThat(ConfigReader.parse("test", text).profiles().get(0).steps()).hasSize(8);
    assertThatThrownBy(() -> ConfigReader.parse("test", "steps: &self [*self]"))
        .hasMessageContaining("nested more than 12 levels");
  }

  @Test
  void refusesAnExponentialExpansion() {
    String text =
        "steps:\n- &level0 [elect]\n"
            + IntStream.range(0, 10)
                .mapToObj(
                    level ->
                        "- &level%d [%s]\n"
                            .formatted(level + 1, ("*level" + level + ", ").repeat(10)))
                .collect(Collectors.joining());

    assertThatThrownBy(() -> ConfigReader.parse("test", text))
        .hasMessageContaining("aliases expand to more than");
  }

  @Test
  void refusesStepsThatManyProfilesInherit() {
    String text =
        "steps: ["
            + "heal, ".repeat(2_000)
            + "heal]\nprofiles:\n"
            + IntStream.range(0, 1_000)
                .mapToObj(index -> "- {name: p" + index + "}\n")
                .collect(Collectors.joining());

    assertThatThrownBy(() -> ConfigReader.parse("test", text))
        .hasMessageContaining("1000 profiles inherit more than");
  }
}
