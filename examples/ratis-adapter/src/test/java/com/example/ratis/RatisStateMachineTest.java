package com.example.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.apache.ratis.util.LifeCycle.State;
import org.junit.jupiter.api.Test;

class RatisStateMachineTest {
  @Test
  void toleratesSecondPause() {
    var stateMachine = new RatisStateMachine(null);
    stateMachine.getLifeCycle().transition(State.STARTING);
    stateMachine.getLifeCycle().transition(State.RUNNING);

    stateMachine.pause();
    stateMachine.pause();

    assertEquals(State.PAUSED, stateMachine.getLifeCycleState());
  }
}
