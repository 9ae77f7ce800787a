package io.crashpoint.campaign.task;

import org.jspecify.annotations.Nullable;

/**
 * A task that a campaign has added.
 *
 * @param id tasks with lower ids start first
 * @param avoidedTaskId a task whose worker should not execute this one
 */
public record NumberedTask(long id, CampaignTask task, @Nullable Long avoidedTaskId) {}
