package io.crashpoint.fleet.coordinator;

import io.crashpoint.ledger.Ledger;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Records in the ledger that this coordinator and its workers are alive, and reads who else is. */
final class FleetMembers {
  /** This coordinator is number {@code index} of the {@code count} that are alive. */
  record Rank(int index, int count) {}

  private final String coordinatorId = UUID.randomUUID().toString();
  private final Ledger ledger;
  private final Map<String, String> campaignIdsByWorker = new ConcurrentHashMap<>();
  private volatile Rank rank = new Rank(0, 1);
  private volatile int workerCount;

  FleetMembers(Ledger ledger) {
    this.ledger = ledger;
  }

  /** {@code campaignId} is empty for an idle worker. */
  void addContact(String workerId, String campaignId) {
    campaignIdsByWorker.merge(
        workerId, campaignId, (earlier, later) -> later.isEmpty() ? earlier : later);
  }

  synchronized void removeWorker(String workerId) {
    campaignIdsByWorker.remove(workerId);
    ledger.members().deleteWorker(workerId);
  }

  synchronized void saveContacts() {
    SortedMap<String, String> contacts = new TreeMap<>(campaignIdsByWorker);
    campaignIdsByWorker.keySet().removeAll(contacts.keySet());
    List<String> coordinatorIds = ledger.members().saveContacts(coordinatorId, contacts);
    rank = new Rank(coordinatorIds.indexOf(coordinatorId), coordinatorIds.size());
    workerCount =
        ledger.members().countWorkers().values().stream().mapToInt(Integer::intValue).sum();
    if (!contacts.isEmpty()) {
      ledger.campaigns().recordWorkerContact();
    }
  }

  Rank getRank() {
    return rank;
  }

  /** Returns the number of workers that are in contact with any coordinator. */
  int getWorkerCount() {
    return workerCount;
  }
}
