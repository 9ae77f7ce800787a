package io.crashpoint.fleet.coordinator;

import io.crashpoint.fleet.protocol.CampaignSpecification;
import io.crashpoint.ledger.CampaignState;
import io.crashpoint.ledger.CampaignStatus;
import io.crashpoint.ledger.Codec;
import io.crashpoint.ledger.Ledger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a plan advancing for each running campaign of this checker build. */
final class PlanCache implements AutoCloseable {
  private static final long REFRESH_INTERVAL_MILLIS = 200;
  private static final long PLAN_POLL_MILLIS = 20;
  private static final long PUBLISH_POLL_MILLIS = 5;

  private record Entry(CampaignPlan plan, List<BackgroundLoop> loops, long startNanos) {}

  private final Ledger ledger;
  private final String checkerId;
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private volatile List<CampaignPlan> orderedPlans = List.of();
  private final BackgroundLoop refreshLoop;

  PlanCache(Ledger ledger, String checkerId) {
    this.ledger = ledger;
    this.checkerId = checkerId;
    refreshLoop = new BackgroundLoop("campaigns", REFRESH_INTERVAL_MILLIS, this::refreshPlans);
  }

  /** Returns the plans in the order in which they get workers. */
  List<CampaignPlan> listPlans() {
    return orderedPlans;
  }

  Optional<CampaignPlan> findPlan(String campaignId) {
    return Optional.ofNullable(entries.get(campaignId)).map(Entry::plan);
  }

  private boolean refreshPlans() {
    List<CampaignPlan> plans = new ArrayList<>();
    for (CampaignStatus status : ledger.campaigns().listRunningCampaigns(checkerId)) {
      Entry entry = entries.computeIfAbsent(status.id(), this::startPlan);
      // A wall clock that jumps must not end a campaign, so the limit is counted from when this
      // coordinator saw it.
      if (status.timeLimitMillis() > 0
          && Duration.ofNanos(System.nanoTime() - entry.startNanos()).toMillis()
              > status.timeLimitMillis()) {
        ledger.campaigns().stopCampaign(status.id(), CampaignState.EXPIRED);
      } else {
        plans.add(entry.plan());
      }
    }
    orderedPlans = plans;
    entries.forEach(
        (campaignId, entry) -> {
          if (!plans.contains(entry.plan())) {
            entry.loops().forEach(BackgroundLoop::close);
            entries.remove(campaignId);
          }
        });
    return false;
  }

  private Entry startPlan(String campaignId) {
    CampaignSpecification specification =
        Codec.decodeValue(
            ledger.campaigns().findSpecification(campaignId).orElseThrow(),
            CampaignSpecification.class);
    CampaignPlan plan = new CampaignPlan(campaignId, specification.createCampaign(), ledger);
    return new Entry(
        plan,
        List.of(
            new BackgroundLoop("plan-" + campaignId, PLAN_POLL_MILLIS, plan::advancePlan),
            new BackgroundLoop(
                "publish-" + campaignId,
                PUBLISH_POLL_MILLIS,
                () -> {
                  plan.publishPlan();
                  return false;
                })),
        System.nanoTime());
  }

  @Override
  public void close() {
    refreshLoop.close();
    entries.values().forEach(entry -> entry.loops().forEach(BackgroundLoop::close));
  }
}
