package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The states that ext4, XFS and btrfs left after a power cut, as tabulated in
 * journal/disk-crash-models.md. Each row gives the exact set of outcomes of a model, so it also
 * fails on a forbidden state.
 */
class MeasuredOutcomesTest {
  private static final String INITIAL_FILES =
      "mkdir s; mkdir w; append s/snap old; append w/log abc; append s/ready new";
  private static final String RENAME = "append s/tmp new; fsync s/tmp; rename s/tmp s/snap; ";

  /** Outcomes list only {@code files}; "absent" is the outcome in which none of them exists. */
  record Row(String number, String script, String files, String linux, String portableOnly) {}

  static List<Row> listRows() {
    return List.of(
        new Row("1", "append s/f x; fsync s/f", "s/f", "s/f=x", "absent"),
        new Row("2", "append s/f x; fdatasync s/f", "s/f", "s/f=x", "absent"),
        new Row("3", "mkdir d; append d/f x; fsync d/f", "d/f", "d/f=x", "absent"),
        new Row("4", RENAME.strip(), "s/snap", "s/snap=old, s/snap=new", ""),
        new Row(
            "5",
            RENAME + "write w/log 0 X; fdatasync w/log",
            "s/snap w/log",
            "s/snap=old w/log=Xbc, s/snap=new w/log=Xbc",
            ""),
        new Row(
            "6",
            RENAME + "append w/log d; fdatasync w/log",
            "s/snap w/log",
            "s/snap=new w/log=abcd",
            "s/snap=old w/log=abcd"),
        new Row("7", RENAME + "fsync s/snap", "s/snap", "s/snap=new", "s/snap=old"),
        new Row("8", RENAME + "fdatasync s/snap", "s/snap", "s/snap=old, s/snap=new", ""),
        new Row("9", "append s/tmp x; rename s/tmp s/f; fsync s", "s/f", "s/f=, s/f=x, s/f=0", ""),
        new Row(
            "10",
            "append s/tmp x; rename s/tmp s/snap; fsync s",
            "s/snap",
            "s/snap=, s/snap=x, s/snap=0",
            ""),
        new Row("11", "unlink s/snap", "s/snap", "s/snap=old, absent", ""),
        new Row("12", "unlink s/snap; append s/f x; fsync s/f", "s/snap", "absent", "s/snap=old"),
        new Row(
            "14",
            "rename s/ready w/moved; fsync w",
            "s/ready w/moved",
            "w/moved=new",
            "s/ready=new w/moved=new"),
        new Row(
            "16", "append s/a x; append s/b y; fsync s/b", "s/a", "s/a=, s/a=x, s/a=0", "absent"),
        new Row(
            "17",
            "rename s/ready s/snap; append w/log d; fdatasync w/log",
            "s/snap w/log",
            "s/snap=new w/log=abcd",
            "s/snap=old w/log=abcd"),
        new Row(
            "18",
            "rename s/ready s/snap; unlink w/log; fsync w",
            "s/snap w/log",
            "s/snap=new",
            "s/snap=old"),
        new Row(
            "19",
            "rename s/ready s/snap; append s/f x; fsync s/f",
            "s/snap",
            "s/snap=new",
            "s/snap=old"),
        new Row("20", "rename s/ready w/moved; fsync s", "s/ready w/moved", "w/moved=new", ""),
        new Row(
            "21", "rename s/ready w/moved; fsync s; fsync w", "s/ready w/moved", "w/moved=new", ""),
        new Row("22", "truncate w/log 1; fdatasync w/log", "w/log", "w/log=a", ""),
        new Row(
            "23",
            RENAME + "write w/log 0 X; fsync w/log",
            "s/snap w/log",
            "s/snap=new w/log=Xbc",
            "s/snap=old w/log=Xbc"),
        new Row("unsynced control", "append s/f x", "s/f", "absent, s/f=, s/f=x, s/f=0", ""),
        new Row("synced control", RENAME + "fsync s", "s/snap s/tmp", "s/snap=new", ""));
  }

  @ParameterizedTest
  @MethodSource("listRows")
  void producesExactlyTheExpectedOutcomes(Row row) throws IOException {
    TestDisk disk = TestDisk.createDurable(INITIAL_FILES).runScript(row.script);

    assertOutcomes(disk, DiskModel.LINUX, row.files, row.linux);
    assertOutcomes(disk, DiskModel.PORTABLE, row.files, row.linux + ", " + row.portableOnly);
  }

  private static void assertOutcomes(TestDisk disk, DiskModel model, String files, String outcomes)
      throws IOException {
    String[] expected = outcomes.split(", ");
    assertThat(selectFiles(disk.collectListedOutcomes(model), files))
        .as("listed losses under %s", model)
        .containsExactlyInAnyOrder(expected);
    assertThat(selectFiles(disk.collectAllOutcomes(model), files))
        .as("any loss under %s", model)
        .containsExactlyInAnyOrder(expected);
  }

  private static Set<String> selectFiles(Set<String> outcomes, String files) {
    List<String> names = List.of(files.split(" "));
    return outcomes.stream()
        .map(
            outcome ->
                Stream.of(outcome.split(" "))
                    .filter(file -> names.contains(file.split("=")[0]))
                    .collect(Collectors.joining(" ")))
        .map(outcome -> outcome.isEmpty() ? "absent" : outcome)
        .collect(Collectors.toSet());
  }
}
