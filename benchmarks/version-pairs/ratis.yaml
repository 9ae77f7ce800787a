# Every release loses a vote at almost any power loss, which ends the run. So most runs only kill.
version: 1
runs: 300
disk: {model: [process, process, process, linux]}
