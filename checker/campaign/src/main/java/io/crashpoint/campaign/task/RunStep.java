package io.crashpoint.campaign.task;

/** A run in progress, as the description of a task's step. */
record RunStep(long runId, String seed) {
  static RunStep parseDescription(String description) {
    String[] fields = description.split(" ", 2);
    return new RunStep(Long.parseLong(fields[0]), fields[1]);
  }

  String formatDescription() {
    return runId + " " + seed;
  }
}
