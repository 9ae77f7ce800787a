@param io.crashpoint.ledger.message.CampaignStatus status
@for(var label : status.labels().entrySet()) · ${label.getKey()} <b>${label.getValue()}</b>@endfor
