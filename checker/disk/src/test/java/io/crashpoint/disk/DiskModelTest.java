package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskModelTest {
  @Test
  void linuxTearsAnAppendOnlyAtSectorBoundaries() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a*500").runScript("append f b*100");
    String[] expected = {
      "f=a*500",
      "f=a*500+b*100",
      "f=a*500+b*12",
      "f=a*500+b*12+0*88",
      "f=a*500+0*12+b*88",
      "f=a*500+0*100"
    };

    assertThat(disk.collectListedOutcomes(DiskModel.LINUX)).containsExactlyInAnyOrder(expected);
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsExactlyInAnyOrder(expected);
  }

  @Test
  void linuxKeepsEachVersionOfASectorButNoMixture() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f ab").runScript("write f 0 X; write f 1 Y");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=ab", "f=Xb", "f=XY");
    assertThat(disk.collectAllOutcomes(DiskModel.TORN)).contains("f=aY");
  }

  @Test
  void linuxKeepsAnAppendOnlyWithEarlierOperations() throws IOException {
    TestDisk disk =
        TestDisk.createDurable("append a x; append log 1").runScript("unlink a; append log 2");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).doesNotContain("a=x log=12");
    assertThat(disk.collectListedOutcomes(DiskModel.PORTABLE)).contains("a=x log=12");
  }

  @Test
  void syncOfAWriteIntoAHoleCommitsTheJournal() throws IOException {
    TestDisk disk = TestDisk.createDurable("append a x; write log 9999 z");
    disk.runScript("unlink a; write log 0 y; fdatasync log");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("log=y0*9998+z");
  }

  @Test
  void fsyncCommitsAModificationTimeThatFdatasyncLeft() throws IOException {
    TestDisk disk = TestDisk.createDurable("append a x; append log 1");
    disk.runScript("unlink a; write log 0 2; fdatasync log; fsync log");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("log=2");
  }

  @Test
  void corruptSparesAFileWhoseLastBatchWasTruncatedAway() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a*900");
    disk.runScript("append f b; truncate f 10; fsync f");

    assertThat(disk.collectAllOutcomes(DiskModel.CORRUPT)).containsOnly("f=a*10");
  }

  @Test
  void linuxKeepsAWriteIntoAHoleOnlyWithEarlierOperations() throws IOException {
    TestDisk disk = TestDisk.createDurable("append a x; write log 9999 z");
    disk.runScript("unlink a; write log 0 y");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX))
        .containsOnly("a=x log=0*9999+z", "log=0*9999+z", "log=y0*9998+z");
  }

  @Test
  void syncedTruncationLeavesNothingPending() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f abc").runScript("truncate f 1; fdatasync f");

    assertThat(disk.disk.captureState().listLosses(DiskModel.PORTABLE)).containsExactly(Loss.NONE);
  }

  @Test
  void lostTruncationLeavesTheOldTailBehindNewData() throws IOException {
    TestDisk disk =
        TestDisk.createDurable("append f a*9000").runScript("truncate f 100; append f b*4900");

    assertThat(disk.collectListedOutcomes(DiskModel.LINUX))
        .contains("f=a*9000", "f=a*100", "f=a*100+b*4900", "f=a*100+b*3996+a*4904");
  }

  @ParameterizedTest
  @EnumSource(names = {"LINUX", "PORTABLE", "TORN", "CORRUPT"})
  void lostTruncationMayLeaveTheZerosOfItsBlock(DiskModel model) throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a*9000").runScript("truncate f 100");

    assertThat(disk.collectListedOutcomes(model))
        .containsOnly("f=a*9000", "f=a*100", "f=a*100+0*3996+a*4904");
    assertThat(disk.collectAllOutcomes(model))
        .contains("f=a*100+0*412+a*8488", "f=a*512+0*3584+a*4904");
    assertThat(disk.runScript("append f b*10").collectListedOutcomes(model))
        .contains("f=a*100+b*10+0*3986+a*4904");
  }

  @Test
  void truncationAtABlockBoundaryWritesNoZeros() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a*9000").runScript("truncate f 4096");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=a*9000", "f=a*4096");
  }

  @ParameterizedTest
  @EnumSource(names = {"LINUX", "PORTABLE", "TORN", "CORRUPT"})
  void rewriteMayKeepTheOldSize(DiskModel model) throws IOException {
    assertThat(
            TestDisk.createDurable("append f 9.")
                .runScript("write f 0 12.")
                .collectListedOutcomes(model))
        .contains("f=9.", "f=12", "f=12.");
    assertThat(
            TestDisk.createDurable("append f 1a")
                .runScript("append f b; write f 0 2")
                .collectListedOutcomes(model))
        .contains("f=2a");
  }

  @Test
  void extensionIsAJournalEntry() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a").runScript("extend f 9000");
    assertThat(disk.listMutations()).containsExactly("TRUNCATE f");
    assertThat(disk.disk.captureState().describeLoss(DiskModel.LINUX, Loss.ALL))
        .contains("lost: extension of f to 9000 bytes");

    disk.runScript("rename f g; fsync .");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("g=a0*8999");
    assertThat(disk.collectAllOutcomes(DiskModel.PORTABLE)).containsOnly("g=a", "g=a0*8999");
    assertThat(disk.runScript("fdatasync g").collectAllOutcomes(DiskModel.PORTABLE))
        .containsOnly("g=a0*8999");
  }

  @Test
  void lostAllocationKeepsOnlyWritesToAllocatedBlocks() throws IOException {
    TestDisk disk = TestDisk.createDurable("append a x; append f a*4000; extend f 9000");
    disk.runScript("unlink a; write f 4000 b*200; write f 4100 c");

    assertThat(TestDisk.describeImage(disk.createImage(DiskModel.LINUX, Loss.parse("metadata"))))
        .isEqualTo("a=x f=a*4000+b*96+0*4904");
  }

  @Test
  void keptOperationDoesNotRestoreLostGrowth() throws IOException {
    TestDisk disk =
        TestDisk.createDurable("append a x; append f 9.").runScript("unlink a; write f 0 12.");
    DiskState state = disk.disk.captureState();
    Loss loss = Loss.parse("metadata");
    List<LostEffect> effects = state.listLostEffects(DiskModel.LINUX, loss);

    assertThat(effects).extracting(LostEffect::path).containsExactly("a", "f");
    assertThat(
            TestDisk.describeImage(state.createImage(DiskModel.LINUX, loss, effects.subList(0, 1))))
        .isEqualTo("f=12");
    assertThat(
            TestDisk.describeImage(state.createImage(DiskModel.LINUX, loss, effects.subList(1, 2))))
        .isEqualTo("f=12.");
  }

  @Test
  void listsLostWritesOfAFileThatWasReplacedAgain() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f old");
    DiskState state =
        disk.runScript("append t 1; rename t f; append t 2; rename t f").disk.captureState();
    List<LostEffect> effects = state.listLostEffects(DiskModel.LINUX, Loss.ALL);

    assertThat(effects)
        .filteredOn(effect -> effect.operation() == null)
        .extracting(LostEffect::path)
        .containsExactly("f", "f");
    assertThat(
            TestDisk.describeImage(
                state.createImage(DiskModel.LINUX, Loss.ALL, effects.subList(0, 3))))
        .isEqualTo("f=1");
  }

  @Test
  void linuxNeverMixesARewrittenFileWithItsOldContent() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f old").runScript("truncate f 0; append f NE");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX))
        .containsOnly("f=old", "f=", "f=00", "f=NE");
  }

  @Test
  void portableKeepsOperationsOnOneNameInOrder() throws IOException {
    TestDisk disk =
        TestDisk.createDurable("append a 1; append b 2; append x 3")
            .runScript("rename b c; rename a b; unlink x");

    assertThat(disk.collectAllOutcomes(DiskModel.PORTABLE))
        .containsOnly("a=1 b=2 x=3", "a=1 c=2 x=3", "b=1 c=2 x=3", "a=1 b=2", "a=1 c=2", "b=1 c=2");
  }

  @Test
  void twoNamesLeftByAMoveCanBeDeletedSeparately() throws IOException {
    TestDisk disk =
        TestDisk.createDurable("mkdir d; append f x").runScript("rename f d/f; fsync d");
    TestDisk restarted = new TestDisk(disk.createImage(DiskModel.PORTABLE, Loss.ALL));

    restarted.runScript("unlink f; fsync .");

    assertThat(restarted.collectAllOutcomes(DiskModel.PORTABLE)).containsOnly("d/f=x");
  }

  @Test
  void tornPutsGarbageOnlyInUnsyncedRanges() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f synced").runScript("append f b*40");

    assertThat(disk.collectListedOutcomes(DiskModel.TORN))
        .allMatch(outcome -> outcome.startsWith("f=synced"))
        .contains("f=syncedb*20")
        .anyMatch(outcome -> outcome.chars().anyMatch(character -> character > 127));
  }

  @Test
  void processKillKeepsDataUnsynced() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a").runScript("append f b; append g c");
    DiskImage killed = disk.createImage(DiskModel.PROCESS, Loss.ALL);

    assertThat(TestDisk.describeImage(killed)).isEqualTo("f=ab g=c");
    assertThat(killed.listFiles())
        .containsExactly(new FileSummary("f", 2, 1), new FileSummary("g", 1, 1));
    assertThat(new TestDisk(killed).collectAllOutcomes(DiskModel.PORTABLE))
        .isEqualTo(disk.collectAllOutcomes(DiskModel.PORTABLE));
  }

  @Test
  void corruptSparesTheLastSyncedBatch() throws IOException {
    TestDisk disk = new TestDisk();
    disk.runScript("append log a*600; fsync log; append log b*600; fsync log");

    assertThat(disk.collectAllOutcomes(DiskModel.CORRUPT))
        .allMatch(outcome -> outcome.endsWith("b*600"))
        .contains("log=0*512+a*88+b*600", "log=a*512+0*88+b*600")
        .hasSizeGreaterThan(50);
  }

  @Test
  void corruptDamagesAFileThatWasPublishedByRename() throws IOException {
    TestDisk disk = new TestDisk().runScript("append tmp a*100; fsync tmp");
    assertThat(disk.collectAllOutcomes(DiskModel.CORRUPT)).containsOnly("tmp=a*100");

    disk.runScript("rename tmp snap; fsync .");

    assertThat(disk.collectListedOutcomes(DiskModel.CORRUPT)).hasSize(3).contains("snap=0*100");
  }

  @Test
  void lossListIsShortWhenLittleIsPendingAndBoundedOtherwise() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a");
    assertThat(disk.disk.captureState().listLosses(DiskModel.LINUX)).containsExactly(Loss.NONE);

    disk.runScript("append f b");
    assertThat(disk.disk.captureState().listLosses(DiskModel.LINUX))
        .containsExactly(Loss.ALL, Loss.NONE, new Loss(LossKind.SIZE_BEFORE_DATA, 0));

    for (int index = 0; index < 3000; index++) {
      disk.runScript("append f" + index % 500 + " x*700");
    }
    for (DiskModel model : DiskModel.values()) {
      assertThat(disk.disk.captureState().listLosses(model))
          .doesNotHaveDuplicates()
          .hasSizeLessThanOrEqualTo(136);
    }
  }

  @Test
  void describesWhatWasLost() throws IOException {
    TestDisk disk = TestDisk.createDurable("append log a*500; append x 1");
    DiskState state = disk.runScript("append log b*100; rename x y").disk.captureState();

    assertThat(state.describeLoss(DiskModel.LINUX, Loss.NONE)).isEmpty();
    assertThat(state.describeLoss(DiskModel.PROCESS, Loss.ALL)).isEmpty();
    assertThat(state.describeLoss(DiskModel.LINUX, Loss.ALL))
        .containsExactly("lost: rename of x to y", "log: 500 bytes long instead of 600");
    assertThat(state.describeLoss(DiskModel.LINUX, Loss.parse("torn-head")))
        .containsExactly("log: bytes [500, 512) lost (zeros or older contents)");
  }

  @ParameterizedTest
  @EnumSource(LossKind.class)
  void lossSurvivesFormattingAndParsing(LossKind kind) {
    for (int parameter : new int[] {0, 2, Integer.MIN_VALUE}) {
      Loss loss = new Loss(kind, parameter);
      assertThat(Loss.parse(loss.toString())).isEqualTo(loss);
    }
  }

  @Test
  void parseNamesTheCauseOfAnError() {
    assertThat(Loss.parse(" Journal-Prefix: 2 ")).hasToString("journal-prefix:2");
    assertThatThrownBy(() -> Loss.parse("some")).hasMessageContainingAll("'some'", "torn-tail");
    assertThatThrownBy(() -> Loss.parse("random:x")).hasMessageContaining("integer");
  }
}
