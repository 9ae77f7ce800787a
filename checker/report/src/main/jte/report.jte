@import io.crashpoint.explorer.plan.CampaignTotals
@import io.crashpoint.explorer.RunResult
@import io.crashpoint.model.Verdict
@import io.crashpoint.report.*
@import io.crashpoint.scenario.config.Option
@import static io.crashpoint.report.Formats.*
@import static io.crashpoint.scenario.setting.ValueType.formatName
@param CampaignReport report
!{CampaignTotals totals = report.totals();}
!{String verdict = formatName(report.getVerdict());}
!{java.util.List<ReportedGroup> groups = report.listGroups();}
<!DOCTYPE html>
<html lang="en">
@template.head(verdict)
<body>
<header class="verdict-${verdict}">
  <p class="context">Crashpoint · ${report.time().toString().substring(0, 16).replace('T', ' ')} UTC</p>
  <h1><span id="verdict">${verdict}</span>
    <span class="headline">${report.formatHeadline()}</span></h1>
  @if(report.findWarning().isPresent())<p id="warning">${report.findWarning().get()}</p>@endif
  <dl class="facts" id="inputs">
    <dt>library</dt><dd><b>${report.campaign().target()}</b>: ${String.join(", ", report.provenance().libraryJarNames())}
      <span class="note">build <code>${report.campaign().buildId()}</code>${report.provenance().describeEmulation()}</span></dd>
    @if(report.gate() != null)<dt>against</dt><dd>build <code>${report.gate().oldBuildId()}</code></dd>@endif
    <dt>configuration</dt><dd>${java.util.Objects.toString(report.commands().configFile(), "the default campaign")},
      seed ${report.campaign().config().getLong(Option.SEED)}</dd>
    <dt>baseline</dt><dd>${java.util.Objects.toString(report.provenance().baselineDirectory(), "none")}</dd>
    <dt>not covered</dt><dd><a href="#rule-checks">${String.join("; ", report.describeUncovered())}</a></dd>
  </dl>
  @for(Check check : report.checks())
    @if(check.verdict() != Verdict.PASS)<p class="failed-check"><span class="badge ${check.getLabel()}">${check.getLabel()}</span> <a href="#checks">${check.name()}</a></p>@endif
  @endfor
</header>
<main>
@if(!groups.isEmpty())
  !{WorkList workList = new WorkList(report);}
  <h2>Work list <span class="note">by severity, grouped by probable bug</span></h2>
  <section class="card" id="index">
    @for(ReportedGroup group : groups)
      @template.group(report, workList, group)
    @endfor
  </section>
@endif
<h2>Checks</h2>
<section class="card">
  <dl class="counts">
    @template.count("planned", report.getPlannedCount(), false)
    @template.count("run", totals.getCompletedCount(), false)
    @template.count("full-size", totals.getFullSizeCount(), false)
    @template.count("skipped", report.getSkippedCount(), true)
    @template.count("retried tasks", report.usage().retriedRunCount(), false)
    @template.count("violated", totals.getRunCount(Verdict.VIOLATION), true)
    @template.count("inconclusive", totals.getRunCount(Verdict.INCONCLUSIVE), true)
    @template.count("errors", totals.getRunCount(Verdict.ERROR), true)
  </dl>
  <table id="checks">
    @for(Check check : report.checks())
      <tr><td><span class="badge ${check.getLabel()}">${check.getLabel()}</span></td><th>${check.name()}</th><td>${check.detail()}</td></tr>
    @endfor
  </table>
</section>
@if(!report.listMuteMatches().isEmpty())
  <h2>Mutes</h2>
  <section class="card" id="mutes">
    @for(MuteMatch match : report.listMuteMatches())
      <div class="group"><code>${match.mute().value()}</code> ${match.describeMatch()}
        <div class="note">Until ${match.mute().until().toString()}: ${match.mute().reason()}</div></div>
    @endfor
  </section>
@endif
@if(!totals.getUndecidedExamples().isEmpty())
  <h2>Undecided runs</h2>
  <section class="card"><table class="rows">
    @for(CampaignTotals.UndecidedRun run : totals.getUndecidedExamples())
      <tr><td><span class="badge ${formatName(run.verdict())}">${formatName(run.verdict())}</span></td>
        <td>${run.message()}<br><code class="note">${report.commands().formatSeedCommand(run.seed())}</code></td></tr>
    @endfor
  </table></section>
@endif
@template.coverage(report)
</main>
<footer>Campaign digest <code>${RunResult.formatDigest(totals.getCampaignDigest())}</code> · ${formatCount(totals.getEventCount(), "event")}
  · ${formatDecimal(totals.getRunCpuNanos() / 1e9)} CPU seconds in runs
  · ${formatDecimal(report.usage().elapsedSeconds())} s elapsed</footer>
</body>
</html>
