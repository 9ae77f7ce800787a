@import io.crashpoint.fleet.page.CampaignView
@import static io.crashpoint.fleet.page.CampaignView.formatDuration
@import static io.crashpoint.report.Formats.*
@import static io.crashpoint.scenario.step.ValueType.formatName
@param CampaignView view
@for(var count : view.countFindings().entrySet())
  <span class="badge ${formatName(count.getKey())}">${count.getValue()} ${formatName(count.getKey()).replace('-', ' ')}</span>
@endfor
