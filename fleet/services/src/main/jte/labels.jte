@param io.crashpoint.ledger.CampaignStatus status
@for(var label : status.labels().entrySet()) · ${label.getKey()} <b>${label.getValue()}</b>@endfor
