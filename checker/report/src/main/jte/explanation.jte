@import io.crashpoint.model.Violation
@import io.crashpoint.report.evidence.SourceLine
@import io.crashpoint.report.explain.*
@import io.crashpoint.trace.NodeSet
@import io.crashpoint.triage.finding.*
@import java.util.List
@import static io.crashpoint.report.Formats.*
@import static io.crashpoint.scenario.setting.ValueType.formatName
@param Explanation explanation
@param String replayCommand
!{Cause cause = explanation.cause();}
!{Violation violation = explanation.evidence().getViolation();}
!{FactorTable factors = explanation.factors();}
<!DOCTYPE html>
<html lang="en">
@template.head("explanation of " + cause.id())
<body>
<main class="card finding">
  @template.severity(violation.rule().getSeverity()) <code>${cause.id()}</code>
  <h1 class="cause">${cause.title()}</h1>
  <dl class="facts">
    <dt>violation</dt><dd class="message">${violation.message()}</dd>
    <dt>promise</dt><dd>${violation.rule().getPromise()}</dd>
    <dt>cause</dt><dd>${cause.summary()}</dd>
    @if(!cause.repair().isEmpty())<dt>passes with</dt><dd>${cause.repair()}</dd>@endif
    !{List<String> sites = explanation.evidence().outcome().statistics().getThreadSwitches().stream().map(each -> each.site()).distinct().toList();}
    @if(!sites.isEmpty() && sites.size() <= 8)
      <dt>preempted at</dt><dd id="preempted">@for(String site : sites)<div><code>${site}</code></div>@endfor</dd>
    @endif
    @if(!explanation.suspectedLocations().isEmpty())
      <dt>suspect</dt><dd class="suspects">@for(CodeLocation location : explanation.suspectedLocations())<div><code>${location.formatFrame()}</code></div>@endfor</dd>
    @endif
    <dt>smallest run</dt><dd>${explanation.formatShrinking()}: <a href="${Explanation.FINDING_FILE_NAME}">${Explanation.FINDING_FILE_NAME}</a></dd>
    @for(String problem : explanation.problems())<dt>warning</dt><dd>${problem}</dd>@endfor
  </dl>

  <h2>What it needs</h2>
  <p class="note">Each variant has a new seed@if(!factors.variedSettings().isEmpty()), and <span title="${String.join(", ", factors.variedSettings())}">varies ${formatCount(factors.variedSettings().size(), "setting")}</span> to fail more often@endif.
    The finding has also occurred without all that shrinking removed.</p>
  <div class="scroll"><table class="rows" id="factors">
    <tr><th>result</th><th>factor</th><th class="number">fails with</th><th class="number">fails without</th></tr>
    @for(FactorTable.Row row : factors.rows())
      <tr><td><span class="badge ${formatName(row.necessity())}">${formatName(row.necessity())}</span></td><td><code>${row.description()}</code></td>
        <td class="number">${factors.with().formatCounts()}</td><td class="number">${row.without().formatCounts()}</td></tr>
    @endfor
  </table></div>
  @for(java.util.Map.Entry<String, List<CodeLocation>> setting : explanation.selectedCode().entrySet())
    @if(!setting.getValue().isEmpty())
      <details class="stack selected-code" open="${setting.getValue().size() <= 30 && factors.findNecessity("library." + setting.getKey()) != FailureRate.Necessity.NOT_NEEDED}">
        <summary>${formatCount(setting.getValue().size(), "method")} with code that runs only with <code>${setting.getKey()}</code></summary>
        <div class="frames">@for(CodeLocation location : setting.getValue())<div>${location.formatFrame()}</div>@endfor</div>
      </details>
    @endif
  @endfor

  @if(!explanation.contrast().rows().isEmpty())
    <h2>Branches that distinguish failing runs</h2>
    <p class="note">All of ${formatCount(explanation.contrast().failingRunCount(), "failing run")} take these. The earliest are closest to the cause.</p>
    <div class="scroll"><table class="rows" id="branches">
      <tr><th class="number">first after event</th><th>branch</th><th class="number">passing runs that take it</th></tr>
      @for(io.crashpoint.triage.location.BranchContrast.Row row : explanation.contrast().rows())
        <tr><td class="number">${row.eventNumber()}</td><td><code>${row.location().formatFrame()}</code></td>
          <td class="number">${row.passingRunCount()} of ${explanation.contrast().passingRunCount()}</td></tr>
      @endfor
    </table></div>
  @endif

  <h2>When it became inevitable</h2>
  <p id="inevitable">${explanation.curve().formatSummary()}</p>
  @template.chance(explanation.curve(), explanation.timeline())
  <p class="note">From each point, the run continues with new delays, losses, commands and random draws of the library, and without its later listed preemptions.</p>

  <h2>What led to it</h2>
  <p class="note">An excerpt of <a href="${Explanation.TIMELINE_FILE_NAME}">${Explanation.TIMELINE_FILE_NAME}</a>, which ui.perfetto.dev opens.
    <code>${replayCommand} --until EVENT</code> shows the threads and disks at an event.</p>
  <div class="scroll"><table class="rows" id="excerpt">
    <tr><th class="number">event</th><th class="number">ms</th><th>node</th><th></th><th>state afterwards</th></tr>
    @for(TimelineExcerpt.Row row : TimelineExcerpt.selectRows(explanation.timeline(), explanation.curve(), factors))
      !{TimelineEntry entry = row.entry();}
      !{boolean isViolation = row.reason().equals("violation");}
      <tr class="entry-${formatName(entry.kind())} ${isViolation ? "changed" : ""}">
        <td class="number">${entry.eventNumber()}</td><td class="number">${formatDecimal(entry.timeMicros() / 1000.0)}</td>
        <td><b>${entry.node() == NodeSet.NO_NODE ? "" : NodeSet.formatNode(entry.node())}</b></td>
        <td>@if(!row.reason().isEmpty())<span class="badge">${row.reason()}</span>@endif ${entry.text()}
          @if(!entry.threadName().isEmpty() && !entry.text().contains("[" + entry.threadName() + "]"))<span class="note">[${entry.threadName()}]</span>@endif
          @if(!entry.frames().isEmpty())
            <details open="${isViolation || entry.kind() == TimelineEntry.Kind.PREEMPTION}"><summary class="frames">${SourceLine.formatCallers(entry.frames(), entry.kind() == TimelineEntry.Kind.LOG || row.reason().isEmpty() ? 2 : 6)}</summary>@template.frames(entry.frames())</details>
          @endif</td>
        <td class="note">${entry.formatState()}</td>
      </tr>
    @endfor
  </table></div>

  !{List<ThreadStack> threads = explanation.threads().stream().filter(thread -> !thread.frames().isEmpty()).sorted(java.util.Comparator.comparing(thread -> thread.node() != violation.node())).toList();}
  @if(!threads.isEmpty())
    <h2>${explanation.formatThreadsTitle()}</h2>
    <div id="threads">
      @for(ThreadStack thread : threads)
        <details><summary>${thread.formatTitle()} at <code>${SourceLine.formatCallers(thread.frames(), 3)}</code></summary>@template.frames(thread.frames())</details>
      @endfor
    </div>
  @endif

  <h2>The smallest run</h2>
  @template.evidence(explanation.evidence(), cause)
</main>
</body>
</html>
