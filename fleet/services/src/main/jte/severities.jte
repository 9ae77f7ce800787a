@import io.crashpoint.fleet.page.CampaignView
@param CampaignView view
@for(var count : view.countFindings().entrySet())
  <span class="badge ${count.getKey()}">${count.getValue()} ${count.getKey().replace('-', ' ')}</span>
@endfor
