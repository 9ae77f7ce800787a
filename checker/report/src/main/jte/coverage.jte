@import io.crashpoint.explorer.*
@import io.crashpoint.explorer.feedback.UncoveredSites
@import io.crashpoint.explorer.plan.*
@import io.crashpoint.report.*
@import io.crashpoint.report.html.GrowthPlot
@import io.crashpoint.report.terminal.SweepTable
@import io.crashpoint.scenario.config.Profile
@import io.crashpoint.scenario.config.CoverageGoal
@import java.util.*
@import static io.crashpoint.report.Formats.*
@import static io.crashpoint.scenario.setting.ValueType.formatName
@param CampaignReport report
!{CampaignTotals totals = report.totals();}
@for(Map.Entry<String, List<SweepRow>> sweep : SweepTable.groupRows(totals.getSweepRows()).entrySet())
  <h2>Sweep of ${sweep.getKey()}</h2>
  !{List<List<String>> cells = SweepTable.createCells(sweep.getValue());}
  <section class="card scroll"><table class="rows sweep">
    <tr>@for(String cell : cells.get(0))<th>${cell}</th>@endfor</tr>
    @for(int row = 1; row < cells.size(); row++)
      <tr class="${sweep.getValue().get(row - 1).violationCount() > 0 ? "changed" : "same"}">@for(String cell : cells.get(row))<td>${cell}</td>@endfor</tr>
    @endfor
  </table></section>
@endfor
!{Growth growth = Growth.computeGrowth(report);}
@if(growth != null)
  !{GrowthPlot plot = GrowthPlot.createPlot(totals);}
  <h2>New behaviour over runs</h2>
  <section class="card">
    <p id="recent-growth">Growth: ${growth.describeGrowth()}.
      <span class="note">An event sequence is four successive state changes of one node. While the line rises, more runs reach more.
        Probed ${formatNumber(totals.getCrashPoints().probed())} of ${formatCount(totals.getCrashPoints().seen(), "crash point")}, with ${formatCount(totals.getRecoveredStateCount(), "recovered state")}.</span></p>
    <svg id="growth" viewBox="-70 -12 ${GrowthPlot.WIDTH + 120} ${GrowthPlot.HEIGHT + 40}" role="img" aria-label="Known event sequences over runs">
      @for(int tick = 0; tick <= GrowthPlot.TICK_COUNT; tick++)
        !{int y = GrowthPlot.HEIGHT - tick * GrowthPlot.HEIGHT / GrowthPlot.TICK_COUNT;}
        <line class="grid" x1="0" x2="${GrowthPlot.WIDTH}" y1="${y}" y2="${y}"/>
        <text class="axis" x="-8" y="${y + 4}" text-anchor="end">${formatNumber(tick * plot.sequenceLimit() / GrowthPlot.TICK_COUNT)}</text>
        <text class="axis" x="${tick * GrowthPlot.WIDTH / GrowthPlot.TICK_COUNT}" y="${GrowthPlot.HEIGHT + 20}" text-anchor="middle">${formatCount(tick * plot.runLimit() / GrowthPlot.TICK_COUNT, "run")}</text>
      @endfor
      <polyline points="${plot.points()}"/>
    </svg>
  </section>
@endif
@template.rules(report.checkCoverage())
<h2>Situations <span class="note">${CoverageGoal.listGoals().size() - report.listUnreachedGoals().size()} of ${CoverageGoal.listGoals().size()} reached</span></h2>
<section id="situations">
  @for(CoverageGoal goal : CoverageGoal.listGoals())
    !{long count = totals.getReachCount(goal);}
    !{long minimum = TotalsChecks.computeMinimum(report.campaign().config(), totals, goal);}
    <div class="${count < minimum ? "required" : count == 0 ? "unreached" : "reached"}">${formatName(goal)}
      <b>${count == 0 ? "never reached" : formatCount(count, "run")}@if(minimum > 0) <span class="note">${formatNumber(minimum)} required</span>@endif</b>
      @if(count > 0)<span class="share" style="width: ${100 * count / totals.getCompletedCount()}%"></span>@endif</div>
  @endfor
</section>
@if(!report.describeExemptions().isEmpty())
  <p class="note">Excuses: ${String.join(", ", report.describeExemptions())}.</p>
@endif
@if(report.uncoveredSites() != null)
  <h2>Library coverage</h2>
  <section class="card" id="library-coverage">
    @for(Map.Entry<String, UncoveredSites.Group> group : report.uncoveredSites().listGroups().entrySet())
      <details><summary>${formatNumber(group.getValue().entries().size())} of ${formatNumber(group.getValue().siteCount())} ${group.getKey()}</summary>
        <div class="scroll"><table class="rows">
          @for(UncoveredSites.Entry entry : group.getValue().entries())
            <tr><td><code>${entry.formatSite()}</code></td><td class="note">${entry.executed() ? "reached" : "never reached"}</td></tr>
          @endfor
        </table></div></details>
    @endfor
  </section>
@endif
<h2>Profiles</h2>
<section class="card"><table class="rows" id="profiles">
  <tr><th>profile</th><th class="number">weight</th><th class="number">runs</th><th>findings</th></tr>
  !{List<Profile> profiles = report.campaign().config().profiles();}
  @for(int index = 0; index < profiles.size(); index++)
    <tr><td>${profiles.get(index).name()}</td><td class="number">${profiles.get(index).weight()}</td>
      <td class="number">${formatNumber(totals.getProfileRunCount(index))}</td>
      <td>@for(ReportedFinding finding : report.findings())
        @if(finding.finding().group().profiles().contains(profiles.get(index).name()))<a href="#${finding.getId()}"><code>${finding.getId()}</code></a> @endif
      @endfor</td></tr>
  @endfor
</table></section>
