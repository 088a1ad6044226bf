# Draws a run second by second. bench/fleet gives it the tables $seconds and $faults.
set terminal svg size 860,460 font "sans-serif,12" background "white" noenhanced
set datafile separator comma
set multiplot layout 2,1
set lmargin 11
set grid ytics linecolor "#cccccc"
set autoscale xfix

set ylabel "thousand commits/s"
set yrange [0:*]
set tmargin 2
set x2tics scale 0 left font ",10"
set link x2
set grid x2tics
plot $seconds using 1:($2 / 1000) with lines linecolor "#222222" notitle, $faults using 1:(0):x2ticlabels(2) axes x2y1 with dots notitle

set format x2 ""
set xlabel "second"
set ylabel "ms"
set logscale y
set yrange [10:*]
set key horizontal tmargin left
plot $seconds using 1:4 with lines linecolor "#d55e00" title "p99", $seconds using 1:3 with lines linecolor "#0072b2" title "p50", \
    50 with lines dashtype 2 linecolor "#666666" title "the target for p99"
