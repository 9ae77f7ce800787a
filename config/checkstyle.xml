<?xml version="1.0"?>
<!DOCTYPE module PUBLIC "-//Checkstyle//DTD Checkstyle Configuration 1.3//EN"
    "https://checkstyle.org/dtds/configuration_1_3.dtd">
<module name="Checker">
  <module name="FileLength">
    <property name="max" value="500"/>
  </module>
  <module name="RegexpMultiline">
    <property name="id" value="LocaleDigits"/>
    <property name="format" value="%[-,0-9.$]*[df][^&quot;]*&quot;+\s*\.formatted|(format|printf)\(\s*&quot;[^&quot;]*%[-,0-9.$]*[df]"/>
    <property name="message" value="%d and %f use the digits of the default locale; use %s, or pass Locale.ROOT"/>
  </module>
  <module name="SuppressionSingleFilter">
    <property name="id" value="LocaleDigits"/>
    <property name="files" value="/src/test/"/>
  </module>
  <module name="TreeWalker">
    <module name="AvoidStarImport"/>
    <module name="UnusedImports"/>
    <module name="OneStatementPerLine"/>
    <module name="MultipleVariableDeclarations"/>
    <module name="NeedBraces"/>
    <module name="EmptyCatchBlock"/>
    <module name="EqualsHashCode"/>
    <module name="FallThrough"/>
    <module name="StringLiteralEquality"/>
    <module name="SimplifyBooleanExpression"/>
    <module name="ModifierOrder"/>
    <module name="UpperEll"/>
    <module name="TypeName"/>
    <module name="MethodName"/>
    <module name="MethodLength">
      <property name="max" value="90"/>
    </module>
  </module>
</module>
