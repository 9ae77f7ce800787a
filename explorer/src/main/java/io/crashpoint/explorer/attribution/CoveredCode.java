package io.crashpoint.explorer.attribution;

import io.crashpoint.explorer.finding.CodeLocation;
import io.crashpoint.sandbox.LibraryCode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The classes in which the bug behind a cause can lie. Different bugs can give the same site and
 * symptom, so an id includes their hash: an edit there gives a new finding instead of hiding behind
 * a muted one. journal/hidden-bugs.md compares narrower and wider choices.
 */
final class CoveredCode {
  private final LibraryCode code;
  private final Set<String> classNames = new HashSet<>();
  private boolean coversStorage;
  private boolean coversProtocol;

  CoveredCode(LibraryCode code) {
    this.code = code;
  }

  /** Adds every class that accesses files, and so the code that recovers. */
  void addStorageClasses() {
    coversStorage = true;
  }

  /** Adds every class that accesses no file. */
  void addProtocolClasses() {
    coversProtocol = true;
  }

  void addClass(String simpleName) {
    classNames.add(simpleName);
  }

  void addReporters(Class<?> claimType) {
    code.listReporters(claimType).forEach(method -> addClass(LibraryCode.getClassName(method)));
  }

  void addSite(NodeAction action) {
    action.listSite().forEach(frame -> addClass(frame.getTopLevelName()));
  }

  /**
   * Adds the site of {@code action}, and the neighbours of its outermost class that uses the one
   * before. A task queue uses none of the classes whose tasks it runs.
   */
  void addSiteWithNeighbours(NodeAction action) {
    addSite(action);
    List<String> site = action.listSite().stream().map(CodeLocation::getTopLevelName).toList();
    int index = site.size() - 1;
    while (index > 0 && !code.usesClass(site.get(index), site.get(index - 1))) {
      index--;
    }
    if (index >= 0) {
      classNames.addAll(code.listNeighbours(site.get(index)));
    }
  }

  long computeHash() {
    return code.hashClasses(
        name ->
            classNames.contains(name)
                || (code.accessesFiles(name) ? coversStorage : coversProtocol));
  }
}
