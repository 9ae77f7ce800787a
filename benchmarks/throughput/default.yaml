# The default campaign's small runs, with feedback. They follow the generator, so Roofline.java
# takes their counts from the summary.
version: 1
runs: 10000
